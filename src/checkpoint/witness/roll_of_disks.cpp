#include "checkpoint/witness/roll_of_disks.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/files/sealed_file.hpp"

namespace spikemux::checkpoint {
namespace {

/// One disk's word, or the newest of several.
struct Word {
  Epoch epoch = 0;
  Machine disks = 0;
  Step saved = 0;
  Epoch named_in = 0;
  WitnessName witness = {};

  Bytes to_bytes() const {
    Bytes bytes;
    ByteWriter output(bytes);
    output.put(epoch);
    output.put(disks);
    output.put(saved);
    output.put(named_in);
    output.array(witness.address);
    output.put(witness.key);
    return bytes;
  }

  static Word from_bytes(ByteView bytes) {
    ByteReader input(bytes);
    return {input.get<Epoch>(),
            input.get<Machine>(),
            input.get<Step>(),
            input.get<Epoch>(),
            {input.text(), input.get<std::uint64_t>()}};
  }

  /// A mark that counts its disks is intact, whereas a damaged one's name may say anything.
  std::tuple<bool, Epoch, Step, Machine> rank_of_mark() const {
    return {disks != 0 && epoch != 0, epoch, saved, disks};
  }

  void add(const Word& other) {
    if (other.rank_of_mark() > rank_of_mark())
      std::tie(epoch, disks, saved) = std::tie(other.epoch, other.disks, other.saved);
    if (std::tie(other.named_in, other.witness.address, other.witness.key) >
        std::tie(named_in, witness.address, witness.key))
      std::tie(named_in, witness) = std::tie(other.named_in, other.witness);
  }
};

std::vector<CheckpointId> checkpoints_of(Disk& disk, const Path& folder) {
  auto ids = parse_all<CheckpointId>(list_unless_broken(disk, checkpoints_in(folder)));
  sort_newest_first(ids);
  return ids;
}

Word word_of_site(const Context& context, const MarkFile& file) {
  Word word{file.mark.epoch, file.format != 0 ? file.content.disks : 0, file.mark.saved};
  const auto take_name = [&](const StoredRun& run, Epoch epoch) {
    if (run.witness) word.add({.named_in = epoch, .witness = *run.witness});
  };
  take_name(file.content.run, file.mark.epoch);
  if (file.format != 0) return word;
  for (const CheckpointId& id : checkpoints_of(context.disk, context.folder)) {
    if (const std::optional<StoredRun> run = run_of_checkpoint(context.disk, context.folder_of(id))) {
      take_name(*run, id.epoch);
      break;
    }
  }
  return word;
}

/// Every disk has its probe of an epoch, and its part of a checkpoint, before any disk marks them. So a crash
/// between two marks makes no disk look old.
bool has_come_so_far(const Context& context, const Mark& own, const Mark& newest) {
  const std::vector<CheckpointId> ids = checkpoints_of(context.disk, context.folder);
  const auto probes =
      parse_all<FolderProbe>(list_unless_broken(context.disk, checkpoints_in(context.folder)));
  const bool has_epoch = own.epoch == newest.epoch ||
                         std::ranges::count(probes, newest.epoch, &FolderProbe::epoch) > 0 ||
                         std::ranges::count(ids, newest.epoch, &CheckpointId::epoch) > 0;
  return has_epoch && std::max(own.saved, ids.empty() ? 0 : ids.front().step) >= newest.saved;
}

/// The first rank whose part of the saved checkpoint lies here, which tells a copy of a disk from another
/// disk.
std::optional<Rank> place_of_site(Disk& disk, const Path& folder, const Mark& newest) {
  for (const CheckpointId& id : checkpoints_of(disk, folder)) {
    if (id.step != newest.saved || id.epoch > newest.epoch) continue;
    std::vector<Rank> ranks;
    for (const auto& name :
         parse_all<PartName>(list_unless_broken(disk, checkpoints_in(folder) / id.name()))) {
      if (!name.copy) ranks.push_back(name.part);
    }
    return ranks.empty() ? std::nullopt : std::optional(std::ranges::min(ranks));
  }
  return {};
}

/// Collective. Whether only a copy is left of some part.
bool lacks_an_owner(const Context& context) {
  struct Held {
    Epoch epoch = 0;
    std::uint64_t step = 0;
    Rank part = 0;
    std::uint32_t is_copy = 0;
  };
  std::vector<Held> files;
  for (const CheckpointId& id :
       context.leads() ? checkpoints_of(context.disk, context.folder) : std::vector<CheckpointId>()) {
    for (const auto& name : parse_all<PartName>(list_unless_broken(context.disk, context.folder_of(id))))
      files.push_back({id.epoch, id.step, name.part, name.copy ? 1U : 0U});
  }
  std::map<std::tuple<Epoch, std::uint64_t, Rank>, bool> is_owned;
  for (const Held& file : concatenate_all(context.communicator, files))
    is_owned[{file.epoch, file.step, file.part}] |= file.is_copy == 0;
  return std::ranges::any_of(is_owned, [](const auto& part) { return !part.second; });
}

}  // namespace

RollOfDisks call_roll_of_disks(const Context& context, Epoch remembered,
                               std::span<const IdleDisk> idle_disks) {
  Communicator& communicator = context.communicator;
  MarkFile file;
  if (context.leads()) {
    file = newest_mark_file(context.disk, context.folder, list_record(context.disk, context.folder))
               .value_or(MarkFile());
  }
  const auto add = [](Bytes& total, ByteView other) {
    Word sum = Word::from_bytes(total);
    sum.add(Word::from_bytes(other));
    total = sum.to_bytes();
  };
  const Word own = context.leads() ? word_of_site(context, file) : Word();
  const Word all = Word::from_bytes(communicator.all_reduce(Channel::main, own.to_bytes(), add));

  RollOfDisks roll{{.epoch = all.epoch, .saved = all.saved}};
  if (!all.witness.address.empty()) roll.witness = all.witness;
  roll.witness_named_in = all.named_in;
  // A damaged mark, or an early release's, does not count its disks.
  const bool is_counted = all.epoch != 0 && all.disks != 0;
  if (!is_counted) roll.lacks_an_owner = lacks_an_owner(context);
  if (!is_counted || all.disks == 1) return roll;
  std::vector<std::uint64_t> places;
  if (context.leads() && (remembered >= all.epoch || has_come_so_far(context, file.mark, roll.newest))) {
    const std::optional<Rank> place = place_of_site(context.disk, context.folder, roll.newest);
    places.push_back(place ? *place : ~std::uint64_t{context.site()});
  }
  for (const IdleDisk& idle : idle_disks) {
    if (context.rank() == 0 && idle.epoch == all.epoch && idle.saved == all.saved)
      places.push_back(idle.first_part);
  }
  places = concatenate_all(communicator, places);
  roll.wanted = all.disks;
  roll.present = static_cast<Machine>(std::set(places.begin(), places.end()).size());
  return roll;
}

}  // namespace spikemux::checkpoint

std::optional<spikemux::IdleDisk> spikemux::survey_idle_disk(Disk& disk, const Path& folder) {
  using namespace checkpoint;
  const std::optional<MarkFile> file = newest_mark_file(disk, folder, list_record(disk, folder));
  const std::optional<Rank> place =
      file && file->format != 0 ? place_of_site(disk, folder, file->mark) : std::nullopt;
  return place ? std::optional(IdleDisk{file->mark.epoch, file->mark.saved, *place}) : std::nullopt;
}
