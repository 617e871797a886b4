"""A store's blobs on its disk: packs, single files and their index."""
