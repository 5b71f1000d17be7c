# The cost of one entry
