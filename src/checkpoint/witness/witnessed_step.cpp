#include "spikemux/witnessed_step.hpp"

#include "checkpoint/witness/custody.hpp"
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

std::optional<spikemux::WitnessName> spikemux::pointed_witness(const WitnessOptions& options,
                                                               std::uint64_t id, Epoch known) {
  std::optional<WitnessName> newest;
  for (const Path& place : options.candidates) {
    const std::string folder = checkpoint::pointers_in(place);
    bool is_damaged = false;
    bool is_intact = false;
    for (const std::uint64_t key : checkpoint::keys_of_pointer(options.pointer_key)) {
      const auto entry = open_folder_witness(folder, key)->look();
      const auto pointer = entry ? checkpoint::WitnessRecord::from_bytes(entry->content, key) : std::nullopt;
      if (entry) (pointer ? is_intact : is_damaged) = true;
      if (!pointer || !pointer->moved_to || pointer->claim != id || pointer->epoch <= known) continue;
      known = pointer->epoch;
      newest = pointer->moved_to;
    }
    if (is_damaged && !is_intact) throw WitnessAway("a pointer to a witness in " + folder + " is damaged");
  }
  return newest;
}
