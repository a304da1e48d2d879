# The cost of more nodes
