# The coordinator's wire.ReleaseNumber is the same.
__version__ = "0.4.0"
