//! Load generation and checking of what clients saw.
