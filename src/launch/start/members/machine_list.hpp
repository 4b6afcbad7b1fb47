// The machines in --hosts, and their ports: PORT for the launcher, and PORT + 1 + i for its i-th rank.
#pragma once

#include <string_view>

#include "launch/system/cores.hpp"
#include "spikemux/tcp_transport.hpp"

namespace spikemux::launch {

inline constexpr std::uint16_t default_port = 7600;

class MachineList {
 public:
  /// HOST[:PORT],... with an IPv6 address in brackets. An empty list is this machine alone.
  explicit MachineList(std::string_view list);

  /// The machines at these positions.
  MachineList only(std::span<const Machine> positions) const;
  /// Each with the port after its own.
  MachineList on_next_ports() const;

  /// As --hosts takes it.
  std::string text() const;
  Machine count() const { return static_cast<Machine>(names_.size()); }
  const std::vector<Endpoint>& launcher_endpoints() const { return launchers_; }
  Machines machines(Rank processes) const;
  /// Throws InputError if ports overlap or run out, also among `further` ones for each machine.
  std::vector<Endpoint> rank_endpoints(const Machines& machines, unsigned further = 0) const;
  /// The ranks that share cores with those of `own`: several entries of the list may name one computer.
  CoreSharers sharers(Machine own, Rank processes) const;

 private:
  std::vector<std::string> names_;
  std::vector<Endpoint> launchers_;
};

std::string this_host_name();

}  // namespace spikemux::launch
