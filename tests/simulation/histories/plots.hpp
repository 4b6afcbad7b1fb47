// Histories that free draws would rarely meet.
#pragma once

#include "simulation/histories/site.hpp"

namespace spikemux::simulation {

/// A run and its image go on with different changes. The loser stores the later step, and is then resumed.
void part_two_scripts(Timeline& timeline, Site& site);
/// A run and its image take turns to move the witness, and often die between two of the swaps.
void break_off_moves(Timeline& timeline, Site& site);
/// Empty disks come with the address from which the witness has moved, and the run goes on while they move it
/// back.
void lose_a_move_back(Timeline& timeline, Site& site);
/// One job sleeps in a save, and the next before it removes that. The first wakes, and a third finds it
/// whole.
void finish_an_interrupted_save(Timeline& timeline, Site& site);
/// One job stores a step anew on more disks, and sleeps before it removes the old files. The next goes back
/// to those.
void remove_a_former_layout(Timeline& timeline, Site& site);
/// Likewise, but the sleeper wakes while the next is storing the step anew, and that never finishes.
void wake_in_a_rewriting(Timeline& timeline, Site& site);
/// One job stores a step anew and dies. The next does so again, and sleeps while it makes room. A third goes
/// back to the first files.
void remove_the_source_of_a_rewriting(Timeline& timeline, Site& site);
/// Jobs follow each other on the same disks. Each falls asleep in a call, and wakes beside a later one.
void wake_on_the_same_disks(Timeline& timeline, Site& site);
/// A start needs the user's word exactly if it lacks a disk.
void lack_disks_without_a_witness(Timeline& timeline, Site& site);

}  // namespace spikemux::simulation
