# Source this as root, with Go, nginx and obfs4proxy on the PATH. Caddy is used too if it is there.
# In namespaces of its own, it starts a testnet, and a bridge behind each server, set up as docs/bridges.md says.
set -eu
here=$(realpath "$(dirname "$0")") work=${BRIDGE_LAB:-$(mktemp -d)} pids=()
if [ -z "${BRIDGE_LAB:-}" ]; then
	go -C "$here/../.." build -buildvcs=false -o "$work/bin/" ./cmd/lanternpost ${ALSO_BUILD:-}
	BRIDGE_LAB=$work exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
fi
unset {http,https,all,no}_proxy {HTTP,HTTPS,ALL,NO}_PROXY
ip link set lo up
cd "$work"
export PATH=$work/bin:$PATH XDG_CONFIG_HOME=$work/config XDG_DATA_HOME=$work/data SSL_CERT_FILE=$work/cert.pem
trap 'exec 2>/dev/null; kill -9 "${pids[@]}" || true; lanternpost testnet down >/dev/null || true; rm -rf "$work"' EXIT

start() { "$@" >>"$1.log" 2>&1 & pids+=($!); disown; }
# await WHAT COMMAND... waits until the command works.
await() {
	local until=$((SECONDS + 60))
	until "${@:2}" >/dev/null 2>&1; do
		[ $SECONDS -lt $until ] || { echo "FAIL: waited in vain for $1"; tail ./*.log; exit 1; }
		sleep 0.05
	done
}
listens() { ss -Hltn "sport = $1" | grep -q .; }
# narrow_line silently drops packets of over 1,280 bytes to and from the bridges.
narrow_line() {
	nft -f - <<END
table inet narrow { chain in { type filter hook input priority 0;
  tcp dport 8441-8443 tcp flags syn tcp option maxseg size > 1240 ct mark set 1
  ct mark 1 meta length > 1280 drop
}; }
END
}
# manual LANGUAGE prints the manual's example in that language.
manual() { sed -n "/^\`\`\`$1\$/,/^\`\`\`\$/{/^\`/d; s/SECRET/$secret/; p}" "$here/../../docs/bridges.md"; }

printf '127.0.0.1 localhost site.test\n' >hosts && mount --bind hosts /etc/hosts
printf 'nameserver 127.0.0.1\n' >resolv.conf && mount --bind resolv.conf /etc/resolv.conf
lanternpost testnet up --scenario "$here/scenario" --epoch 10m >up.log 2>&1 || { cat up.log; exit 1; }
await "a network file" lanternpost network-file --network .testnet/network.toml --out network.toml
inbox=$(lanternpost testnet status | grep -oE -m 1 '[0-9a-f]{64}@[0-9.:]+') desk=.testnet/hosts/destination0/disk
export LANTERNPOST_SEND_FROM=0.0.0.0
start lanternpost bridge
bridge_pid=$!

secret=$(openssl rand -hex 16)
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem -subj /CN=site.test \
	-addext subjectAltName=DNS:site.test,DNS:unlisted.test 2>/dev/null
mkdir site tmp && echo '<h1>Allotment society</h1>' >site/index.html
cat >nginx.conf <<END
daemon off; master_process off; pid nginx.pid;
events {}
http {
  access_log off; ssl_certificate cert.pem; ssl_certificate_key key.pem; ssl_protocols TLSv1.2 TLSv1.3; root site;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
  $(manual nginx | sed 's/listen 443/listen 8441/')
}
END
start nginx -e stderr -p "$work" -c nginx.conf
declare -A web_ports=([nginx]=8441)
if command -v caddy >/dev/null; then
	printf '{\nadmin off\nauto_https off\nocsp_stapling off\n}\nhttps://site.test:8442 {\ntls cert.pem key.pem\nroot * site\nfile_server\n%s\n}\n' "$(manual caddyfile)" >Caddyfile
	start caddy run --config Caddyfile
	web_ports[Caddy]=8442
fi
start env TOR_PT_MANAGED_TRANSPORT_VER=1 TOR_PT_STATE_LOCATION=obfs4 TOR_PT_SERVER_TRANSPORTS=obfs4 \
	TOR_PT_SERVER_BINDADDR=obfs4-127.0.0.1:8443 TOR_PT_ORPORT=127.0.0.1:9061 obfs4proxy
for port in "${web_ports[@]}" 8443; do await "port $port" listens "$port"; done
await "the bridge" grep -q forwarding lanternpost.log
obfs4_arguments=$(grep -o 'cert=.*' obfs4/obfs4_bridgeline.txt)
