"""The records of the sink, its protocol, and the client that schedulers and users reach it through."""
