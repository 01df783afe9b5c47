# The audit of the fifth release
