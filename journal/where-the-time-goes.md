# Where the time of a reconnection goes

**The question for separate machines.** On one machine, 14 devices and their link emulators share the cores, so neither the time nor its shares say much about a household.
With a machine for each device: how far is T1 from the limit of the links, in which phase is the rest lost, and which device is last?
