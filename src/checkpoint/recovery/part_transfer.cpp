#include "checkpoint/recovery/part_transfer.hpp"

#include <deque>
#include <set>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/epoch/streaming.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/recovery/obstacles.hpp"

namespace spikemux::checkpoint {
namespace {

Rank part_in(const Path& file) { return PartName::parse(file.filename().native()).value().part; }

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

  Outflow outflow_to(Rank to, SendingPace* pace) const {
    auto next = damage_if_broken(path_, [&] { return chunks_of(*file_); });
    if (pace != nullptr) pace->begin_file();
    return {to, [this, next, pace](Bytes& chunk) {
              if (pace != nullptr) pace->before_chunk();
              damage_if_broken(path_, [&] { next(chunk); });
            }};
  }

 private:
  Path path_;
  std::unique_ptr<File> file_;
};

std::string name_for(Rank part, Rank holder) { return PartName{part, part != holder}.name(); }

/// Takes each step in which a receiver changes its disk.
using Storing = std::function<void(const std::function<void()>& step)>;

struct Shipment {
  Transfer transfer;
  Path folder;  ///< Where it arrives.
  const PartSurvey* parts = nullptr;
};

void add_shipments(std::vector<Shipment>& shipments, const Path& folder, const PartSurvey& parts,
                   std::span<const Transfer> transfers) {
  for (const Transfer& each : transfers) shipments.push_back({each, folder, &parts});
}

void transfer_round(const Context& context, std::span<const Shipment> round, const Storing& storing,
                    SendingPace* pace) {
  std::optional<SuppliedFile> sent;
  std::optional<Outflow> outflow;
  std::deque<NewFile> copies;
  std::vector<Inflow> inflows;
  std::set<Path> folders;
  for (const Shipment& shipment : round) {
    const auto [part, from, to] = shipment.transfer;
    const Path& folder = shipment.folder;
    if (from == context.rank()) {
      outflow = sent.emplace(context.disk, *shipment.parts, part).outflow_to(to, pace);
    } else if (to == context.rank()) {
      Inflow inflow;
      storing([&, part = part, from = from] {
        context.disk.make_folder(folder);
        folders.insert(folder);
        const Path file = folder / name_for(part, context.rank());
        const std::string tag = writer_tag(context.epoch);
        context.disk.is_folder(
            (Path(file) += tag) +=
            unfinished_suffix);  // Only a look-up tells a broken folder from a failed write.
        copies.emplace_back(context.disk, file, tag);
        inflow = inflow_to(copies.back().file(), from);
      });
      inflows.push_back(
          {from, [&storing, inflow](ByteView chunk) { storing([&] { inflow.take_chunk(chunk); }); }});
    }
  }
  stream(context.communicator, checkpoint_channel, std::move(outflow), std::move(inflows));
  if (copies.empty()) return;
  storing([&] {
    for (NewFile& copy : copies) {
      copy.file().sync();  // A file server may refuse the bytes only now, which must not pass for damage.
      PartReader(context.disk, copy.unfinished_path()).verify();
      copy.replace();
    }
    for (const Path& folder : folders) {
      for (const Path& each : {folder, folder.parent_path(), checkpoints_in(context.folder)})
        context.disk.sync_folder(each);
    }
  });
}

/// In each round, a process sends at most one file. It gets several only if their senders have no other,
/// since those share its link.
void send_parts(const Context& context, std::vector<Shipment> shipments, const Storing& storing,
                SendingPace* pace = nullptr) {
  while (!shipments.empty()) {
    std::vector<Shipment> round;
    std::set<Rank> senders;
    std::set<Rank> receivers;
    for (const bool may_share : {false, true}) {
      std::erase_if(shipments, [&](const Shipment& each) {
        const auto [part, from, to] = each.transfer;
        if (senders.contains(from) || (!may_share && receivers.contains(to))) return false;
        senders.insert(from);
        receivers.insert(to);
        round.push_back(each);
        return true;
      });
    }
    transfer_round(context, round, storing, pace);
  }
}

void note_transfers(const Context& context, const Path& folder, PartSurvey& parts,
                    std::span<const Transfer> transfers) {
  for (const Transfer& each : transfers) {
    parts.places[each.part].sites.add(context.sites.of(each.to));
    parts.places[each.part].supplier = each.to;
    std::erase_if(parts.supplied, [&](const Path& file) { return part_in(file) == each.part; });
    if (each.to == context.rank()) parts.supplied.push_back(folder / name_for(each.part, each.to));
  }
}

}  // namespace

std::uint64_t bytes_of_files(Disk& disk, std::span<const Path> paths) {
  std::uint64_t bytes = 0;
  for (const Path& path : paths) {
    bytes += damage_if_broken(path, [&] {
      const std::unique_ptr<File> file = disk.open(path);
      return file ? file->size() : 0;
    });
  }
  return bytes;
}

std::uint64_t supplied_bytes(Disk& disk, const PartSurvey& parts, Rank part) {
  return SuppliedFile(disk, parts, part).size();
}

void transfer_parts(const Context& context, const Link& link, PartSurvey& parts,
                    std::span<const Transfer> transfers) {
  Path folder = context.folder_of(link.id, link.kind());
  const auto is_barred = [&](const Transfer& each) {
    return each.to == context.rank() && is_broken_name(context.disk, folder / name_for(each.part, each.to));
  };
  if (std::ranges::any_of(transfers, is_barred))
    folder = copies_in(context.folder, link.kind()) / link.id.name();
  if (std::ranges::count(transfers, context.rank(), &Transfer::to) > 0) make_folder_of_state(context, folder);
  std::vector<Shipment> shipments;
  add_shipments(shipments, folder, parts, transfers);
  send_parts(context, std::move(shipments), [](const auto& step) { step(); });
  note_transfers(context, folder, parts, transfers);
}

std::vector<Machine> offer_parts(const Context& context, const Link& link, PartSurvey& parts,
                                 std::vector<Transfer> transfers) {
  return offer_parts(context, {{link, &parts, std::move(transfers)}});
}

std::vector<Machine> offer_parts(const Context& context, std::vector<LinkTransfers> links,
                                 SendingPace* pace) {
  const auto folder_of = [&](const Link& link) { return context.folder_of(link.id, link.kind()); };
  std::vector<Shipment> shipments;
  for (const auto& [link, parts, transfers] : links)
    add_shipments(shipments, folder_of(link), *parts, transfers);
  if (shipments.empty()) return {};
  Obstacles obstacles;
  send_parts(
      context, std::move(shipments), [&](const auto& step) { obstacles.attempt(step); }, pace);
  std::vector<Machine> barred = obstacles.sites(context);
  for (LinkTransfers& offered : links) {
    std::erase_if(offered.transfers, [&](const Transfer& each) {
      return std::ranges::count(barred, context.sites.of(each.to)) > 0;
    });
    note_transfers(context, folder_of(offered.link), *offered.parts, offered.transfers);
  }
  return barred;
}

void vacate(const Context& context, const Link& link, const Places& former, const Places& kept) {
  std::vector<Rank> needless;
  for (Rank part = 0; part < kept.size(); ++part) {
    if (former[part].contains(context.site()) && !kept[part].contains(context.site()))
      needless.push_back(part);
  }
  if (context.leads() && !needless.empty()) {
    throw_if_overtaken(context);
    for (const Path& states : states_and_copies_in(context.folder, link.kind())) {
      const Path folder = states / link.id.name();
      for (const Rank part : needless) {
        for (const bool copy : {false, true}) discard(context.disk, folder / PartName{part, copy}.name());
      }
      discard(context.disk, folder);  // if it is empty
    }
  }
  context.communicator.barrier(context.channel);  // the next link needs that room
}

}  // namespace spikemux::checkpoint
