//! Load, faults and checking for a Roost fleet.
