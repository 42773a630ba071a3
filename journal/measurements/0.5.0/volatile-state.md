# Volatile state

Version: 0.5.0.
