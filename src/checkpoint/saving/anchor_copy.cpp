#include "checkpoint/saving/anchor_copy.hpp"

#include <algorithm>

#include "checkpoint/files/part.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr std::size_t chunk_bytes = 1 << 20;

std::optional<Damage> damage_of(Disk& disk, const Path& part) try {
  PartReader(disk, part).verify();
  return std::nullopt;
} catch (const Damage& damage) {
  return damage;
}

void sync_names(const Context& context, const Path& folder) {
  for (const Path& each : {folder, folder.parent_path(), checkpoints_in(context.folder)})
    context.disk.sync_folder(each);
}

void copy_file(const Context& context, const Path& from, const Path& to) {
  const SealedFile source(context.disk, from, FileKind::part);
  const Path folder = to.parent_path();
  make_folder_of_state(context, folder);
  NewFile copy(context.disk, to, writer_tag(context.epoch));
  copy_and_verify(source, copy);
  copy.replace();
  sync_names(context, folder);
}

/// A second name takes neither time nor room.
void link_or_copy(const Context& context, const Path& from, const Path& to) {
  context.disk.make_folder(to.parent_path());
  context.disk.link(from, to) ? sync_names(context, to.parent_path()) : copy_file(context, from, to);
}

bool is_broken(Disk& disk, const Path& folder) try {
  disk.list(folder);
  return is_broken_folder(disk, folder);
} catch (const BrokenFile&) {
  return true;
}

}  // namespace

void copy_and_verify(const SealedFile& source, NewFile& copy) {
  Bytes chunk;
  for (std::uint64_t offset = 0; offset < source.size(); offset += chunk.size()) {
    chunk.resize(std::min<std::uint64_t>(chunk_bytes, source.size() - offset));
    source.read_exactly(offset, chunk);
    write_and_sync_early(copy.file(), offset, chunk);
  }
  PartReader(copy.read_back(source.size())).verify();
}

void keep_anchor_twice(const Context& context, const CheckpointId& anchor, Rank number, StateKind kind) {
  if (context.sites.count() > 1) return;
  const Path own = states_in(context.folder, kind) / anchor.name();
  const Path twin = copies_in(context.folder, kind) / anchor.name();
  const std::string part = PartName{number}.name();
  const std::string copy = PartName{number, true}.name();
  std::vector<Path> intact;
  std::vector<Damage> lacking;
  // The last two stand in for a name or folder that is broken. Releases up to 0.7.1 used the third.
  for (const Path& file : {own / part, twin / copy, own / copy, twin / part}) {
    const std::optional<Damage> damage = damage_of(context.disk, file);
    damage ? lacking.push_back(*damage) : intact.push_back(file);
    if (intact.size() == 2) return;
  }
  if (intact.empty()) throw Damage(lacking.front());
  // A stand-in goes beside the intact file only as a last resort.
  std::stable_partition(lacking.begin() + 1, lacking.end(), [&](const Damage& each) {
    return each.file.parent_path() != intact[0].parent_path();
  });
  for (const Damage& each : lacking) {
    const bool is_barred = each.is_unread && (is_broken(context.disk, each.file.parent_path()) ||
                                              is_broken_name(context.disk, each.file));
    if (context.is_displaced(kind) && each.file.parent_path() == own) continue;
    if (!is_barred) return copy_file(context, intact[0], each.file);
  }
  lacking.front().throw_if_unread();
}

void move_copies_apart(const Context& context, const CheckpointId& id, StateKind kind) {
  if (context.sites.count() > 1 || !context.leads()) return;
  Disk& disk = context.disk;
  const Path own = states_in(context.folder, kind) / id.name();
  const Path twin = copies_in(context.folder, kind) / id.name();
  const std::vector<std::string> names = list_unless_broken(disk, own);
  for (const PartName& copy : parse_all<PartName>(names)) {
    const std::string part = PartName{copy.part}.name();
    if (!copy.copy || !std::ranges::binary_search(names, part) || is_broken(disk, twin)) continue;
    // Then the mending may have counted on just this file of its folder.
    if (!damage_of(disk, twin / copy.name()) || !damage_of(disk, twin / part)) continue;
    if (is_broken_name(disk, twin / copy.name())) continue;
    link_or_copy(context, own / copy.name(), twin / copy.name());
    discard(disk, own / copy.name());
  }
}

}  // namespace spikemux::checkpoint
