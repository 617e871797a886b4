"""The names and versions of what commands use besides their files. See journal/donors.md."""
