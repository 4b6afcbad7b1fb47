#include "spikemux/witnessed_step.hpp"

#include "checkpoint/witness/witness_record.hpp"

spikemux::Step spikemux::witnessed_step(WitnessName name, const decltype(WitnessOptions::open)& open) {
  for (int moves = 0; moves <= checkpoint::most_moves; ++moves) {
    const auto entry =
        (open ? open(name.address, name.key) : open_folder_witness(name.address, name.key))->read();
    const auto record =
        entry ? checkpoint::WitnessRecord::from_bytes(entry->content, name.key) : std::nullopt;
    if (!record) throw WitnessAway("the witness " + name.address + " has no intact record of the run");
    if (!record->moved_to) return record->saved.step;
    name = *record->moved_to;
  }
  throw WitnessAway("the records in " + name.address + " lead in a circle");
}
