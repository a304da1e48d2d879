# The coordinator's wire.ReleaseNumber is the same.
__version__ = "0.5.0"
