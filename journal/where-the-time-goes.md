# Where the time goes at the target's size

## The question

The target's network had run on 64 machines, and only means and maxima were known of it. The users have 256 processes.
With so many, is the time in computing, in sending, or in waiting for the last machine, and why is that one last?
One machine cannot tell: the network needs 1.3 TB of memory, and its tail comes from machines that differ.
