"""Moves the segments of large blobs outside the event loops: a thread sends, and a child process decrypts."""
