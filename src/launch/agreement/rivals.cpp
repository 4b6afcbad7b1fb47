#include "launch/agreement/rivals.hpp"

#include <algorithm>
#include <set>

namespace spikemux::launch {

void Standing::put(ByteWriter& writer) const {
  writer.put(listed);
  put_machines(writer, places);
  put_machines(writer, evicted);
  writer.put(epoch);
  writer.put(disks);
  writer.varint(is_at_rest ? 1 : 0);
}

Standing Standing::get(ByteReader& reader) {
  const auto listed = reader.get<Machine>();
  return {listed,
          get_machines(reader, listed),
          get_machines(reader, listed),
          reader.get<Epoch>(),
          reader.get<Machine>(),
          reader.varint() != 0};
}

Absence find_absence(std::span<const Standing> folders) {
  if (folders.empty()) return {};
  const Standing& newest = *std::ranges::max_element(folders, {}, [](const Standing& each) {
    return std::tuple(each.epoch, each.is_at_rest, each.evicted.size(), each.listed);
  });
  const MachineSet generation = without(all_machines(newest.listed), newest.evicted);
  MachineSet absent = generation;
  std::set<std::pair<Machine, MachineSet>> disks_here;  // Copies of one folder count once.
  for (const Standing& folder : folders) {
    const bool has_same_list = folder.listed == newest.listed;
    if (folder.epoch == 0 && newest.epoch != 0) continue;
    if (has_same_list && without(folder.places, newest.evicted).empty()) continue;
    disks_here.emplace(folder.listed, folder.places);
    if (has_same_list) absent = without(absent, folder.places);
  }
  const std::size_t disks = newest.disks != 0 ? newest.disks : generation.size();
  const std::size_t disks_away = disks - std::min(disks, disks_here.size());
  return {newest.listed, absent,
          !newest.is_at_rest && can_go_on_alone(absent.size(), disks_away, generation.size()),
          newest.disks > 1 && disks_here.size() == 1};
}

}  // namespace spikemux::launch
