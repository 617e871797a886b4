"""The promise check of open jobs of commands, combined with every operation of users and operators."""
