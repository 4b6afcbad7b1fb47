#include "checkpoint/saving/anchor_copy.hpp"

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

void copy_file(const Context& context, const Path& from, const Path& to) {
  const SealedFile source(context.disk, from, FileKind::part);
  NewFile copy(context.disk, to, writer_tag(context.epoch));
  Bytes chunk;
  for (std::uint64_t offset = 0; offset < source.size(); offset += chunk.size()) {
    chunk.resize(std::min<std::uint64_t>(chunk_bytes, source.size() - offset));
    source.read_exactly(offset, chunk);
    write_and_sync_early(copy.file(), offset, chunk);
  }
  PartReader(context.disk, copy.unfinished_path()).verify();
  copy.replace();
  context.disk.sync_folder(to.parent_path());
}

}  // namespace

void keep_anchor_twice(const Context& context, const CheckpointId& anchor, Rank number, StateKind kind) {
  if (context.sites.count() > 1) return;
  const Path part = context.folder_of(anchor, kind) / PartName{number}.name();
  const Path copy = context.folder_of(anchor, kind) / PartName{number, true}.name();
  const std::optional<Damage> of_part = damage_of(context.disk, part);
  const bool lacks_copy = damage_of(context.disk, copy).has_value();
  if (of_part && lacks_copy) throw Damage(*of_part);
  if (of_part) copy_file(context, copy, part);
  if (lacks_copy) copy_file(context, part, copy);
}

}  // namespace spikemux::checkpoint
