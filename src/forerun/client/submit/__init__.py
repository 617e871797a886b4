"""What a client does around the submission of a job."""
