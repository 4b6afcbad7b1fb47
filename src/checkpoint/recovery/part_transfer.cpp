#include "checkpoint/recovery/part_transfer.hpp"

#include <deque>
#include <map>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/streaming.hpp"
#include "checkpoint/files/part.hpp"

namespace spikemux::checkpoint {
namespace {

/// A file that this process sends. Only its header may have been read so far, so it can turn out to be
/// damaged.
class SuppliedFile {
 public:
  SuppliedFile(Disk& disk, const PartSurvey& parts, Rank part)
      : path_(*std::ranges::find(parts.supplied, part, part_in)),
        file_(damage_if_broken(path_, [&] { return disk.open(path_); })) {
    if (!file_) throw Damage(path_, "it is missing");
  }

  std::uint64_t size() const {
    return damage_if_broken(path_, [&] { return file_->size(); });
  }

  Outflow outflow_to(Rank to) const {
    auto next = damage_if_broken(path_, [&] { return chunks_of(*file_); });
    return {to, [this, next](Bytes& chunk) { damage_if_broken(path_, [&] { next(chunk); }); }};
  }

 private:
  static Rank part_in(const Path& file) { return PartName::parse(file.filename().native()).value().part; }

  Path path_;
  std::unique_ptr<File> file_;
};

std::string name_for(Rank part, Rank holder) { return PartName{part, part != holder}.name(); }

void transfer_round(const Context& context, const Path& folder, const PartSurvey& parts,
                    std::span<const Transfer> round) {
  std::optional<SuppliedFile> sent;
  std::optional<Outflow> outflow;
  std::deque<NewFile> copies;
  std::vector<Inflow> inflows;
  for (const auto [part, from, to] : round) {
    if (from == context.rank()) {
      outflow = sent.emplace(context.disk, parts, part).outflow_to(to);
    } else if (to == context.rank()) {
      context.disk.make_folder(folder);
      copies.emplace_back(context.disk, folder / name_for(part, to), writer_tag(context.epoch));
      inflows.push_back(inflow_to(copies.back().file(), from));
    }
  }
  stream(context.communicator, checkpoint_channel, std::move(outflow), std::move(inflows));
  if (copies.empty()) return;
  for (NewFile& copy : copies) {
    PartReader(context.disk, copy.unfinished_path()).verify();
    copy.replace();
  }
  for (const Path& each : {folder, folder.parent_path(), checkpoints_in(context.folder)})
    context.disk.sync_folder(each);
}

}  // namespace

std::uint64_t supplied_bytes(Disk& disk, const PartSurvey& parts, Rank part) {
  return SuppliedFile(disk, parts, part).size();
}

void transfer_parts(const Context& context, const Link& link, PartSurvey& parts,
                    std::span<const Transfer> transfers) {
  std::vector<std::vector<Transfer>> rounds;  // In each, a process sends at most one file.
  std::map<Rank, std::size_t> sent;
  for (const Transfer& each : transfers) {
    const std::size_t round = sent[each.from]++;
    if (round == rounds.size()) rounds.emplace_back();
    rounds[round].push_back(each);
  }
  const Path folder = context.folder_of(link.id, link.kind());
  for (const std::vector<Transfer>& round : rounds) transfer_round(context, folder, parts, round);
  for (const auto [part, from, to] : transfers) {
    parts.places[part].sites.add(context.sites.of(to));
    parts.places[part].supplier = to;
    if (to == context.rank()) parts.supplied.push_back(folder / name_for(part, to));
  }
}

}  // namespace spikemux::checkpoint
