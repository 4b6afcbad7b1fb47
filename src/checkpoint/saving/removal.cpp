#include "checkpoint/saving/removal.hpp"

#include <map>

#include "checkpoint/epoch/side_by_side.hpp"
#include "checkpoint/files/sealed_file.hpp"

namespace spikemux::checkpoint {
namespace {

template <class Name>
std::vector<Name> of_earlier_epochs(const Context& context, const Path& folder) {
  std::vector<Name> names = parse_all<Name>(list_unless_broken(context.disk, folder));
  std::erase_if(names, [&](const Name& name) { return name.epoch >= context.epoch; });
  return names;
}

std::vector<std::pair<CheckpointId, Path>> earlier_folders(const Context& context, StateKind kind) {
  std::vector<std::pair<CheckpointId, Path>> folders;
  for (const Path& states : states_and_copies_in(context.folder, kind)) {
    for (const auto& id : of_earlier_epochs<CheckpointId>(context, states))
      folders.emplace_back(id, states / id.name());
  }
  return folders;
}

}  // namespace

void Removal::add_own(const CheckpointId& id, StateKind kind, bool may_be_anchor) {
  if (!context_.leads()) return;
  folders_.push_back({id, context_.folder_of(id, kind)});
  const Path twin = copies_in(context_.folder, kind) / id.name();
  if (context_.sites.count() == 1 && may_be_anchor && twin != folders_.back().path)
    folders_.push_back({id, twin});
}

void Removal::add_earlier(const IsOutdated& is_outdated, StateKind kind) {
  if (!context_.leads()) return;
  for (const auto& [id, folder] : earlier_folders(context_, kind)) {
    if (!is_outdated(id)) continue;
    discard(context_.disk, folder);  // If it is a link, what that leads to may be another run's.
    folders_.push_back({id, folder});
  }
}

std::vector<Path> Removal::list_files() const {
  std::vector<Path> files;
  for (const auto& [id, folder] : folders_) {
    for (const std::string& name : list_unless_broken(context_.disk, folder)) {
      if (PartName::parse(name) || ApartNote::parse(name) || writer_of_unfinished(name, id))
        files.push_back(folder / name);
    }
  }
  return files;
}

void Removal::remove_folders() const {
  for (const Folder& folder : folders_) discard(context_.disk, folder.path);
}

void Removal::carry_out_alone() const {
  for (const Path& file : list_files()) discard(context_.disk, file);
  remove_folders();
}

void Removal::carry_out(Channel channel) const {
  if (!context_.has_shared_site()) return carry_out_alone();
  const std::span<const Rank> ranks = context_.sites.ranks_on(context_.site());
  std::map<Rank, Bytes> lists;
  // Machines may reach one folder by different paths.
  for (std::size_t nth = 0; const Path& file : list_files())
    ByteWriter(lists[ranks[nth++ % ranks.size()]]).array(file.lexically_relative(context_.folder).native());
  std::vector<Parcel> parcels;
  parcels.reserve(lists.size());
  for (auto& [rank, bytes] : lists) parcels.push_back({rank, std::move(bytes)});
  for (const Parcel& parcel : context_.communicator.all_to_all(channel, std::move(parcels))) {
    for (ByteReader input(parcel.bytes); !input.empty();)
      discard(context_.disk, context_.folder / input.text());
  }
  context_.communicator.barrier(channel);
  remove_folders();
}

void remove_earlier_probes(const Context& context) {
  if (!context.leads()) return;
  // Releases up to 0.5.1 put a second probe into the record.
  for (const Path& folder : {checkpoints_in(context.folder), record_in(context.folder)}) {
    for (const FolderProbe& probe : of_earlier_epochs<FolderProbe>(context, folder))
      discard(context.disk, folder / probe.name());
  }
}

void remove_unfinished_files(const Context& context) {
  if (!context.leads()) return;
  Disk& disk = context.disk;
  for (const StateKind kind : all_state_kinds) {
    const std::vector<std::pair<CheckpointId, Path>> folders = earlier_folders(context, kind);
    for_each_folder(context, folders.size(), [&](std::size_t nth) {
      const CheckpointId& id = folders[nth].first;
      const Path& folder = folders[nth].second;
      std::vector<std::string> names = list_unless_broken(disk, folder);
      std::erase_if(names, [&](const std::string& name) {
        const bool is_left_over = writer_of_unfinished(name, id).value_or(context.epoch) < context.epoch;
        if (is_left_over) discard(disk, folder / name);
        return is_left_over;
      });
      if (names.empty()) discard(disk, folder);  // a link would go even if its folder is not empty
    });
  }
  for (const std::string& name : disk.list(record_in(context.folder))) {
    if (!name.ends_with(unfinished_suffix)) continue;
    const auto is_earlier = [&](const auto& id) { return id && id->epoch < context.epoch; };
    const std::string stem = Path(name).stem();
    if (is_earlier(SegmentId::parse(stem)) || is_earlier(SegmentId::parse(stem, Series::copy)) ||
        is_earlier(SummaryId::parse(stem)) || is_earlier(Mark::parse(stem)))
      discard(disk, record_in(context.folder) / name);
  }
}

}  // namespace spikemux::checkpoint
