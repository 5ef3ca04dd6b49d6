//! The vocabulary that the database's parts share.
