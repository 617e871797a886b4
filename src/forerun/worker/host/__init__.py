"""What a command without an image takes from its host: single programs, and the fingerprint of them all."""
