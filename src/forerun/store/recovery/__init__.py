"""What an operator does when the stores cannot decide: `recover` and `salvage`."""
