"""A night on a data lake, on one machine or many, with an account of where its time went."""
